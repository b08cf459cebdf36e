"""Spack's recipe for lastin. docs/install.md says how to use it."""

from spack.package import *


class Lastin(CMakePackage):
    """A profiler that names the cause of each slow step of a barrier-synchronised program."""

    version("0.4.0")
    variant("mpi", default=True, description="Profile programs of this MPI library's ABI")

    depends_on("c", type="build")
    depends_on("cxx", type="build")
    depends_on("boost@1.74:", type="build")
    depends_on("cli11@2.1:", type="build")
    depends_on("cmake@3.25:", type="build")
    depends_on("nlohmann-json", type="build")
    depends_on("npm", type="build")
    depends_on("pkgconfig", type="build")
    depends_on("rapidjson", type="build")
    depends_on("utf8cpp@3:", type="build")
    depends_on("fmt@9:")
    depends_on("libsodium")
    depends_on("sqlite@3.40:")
    depends_on("zstd")
    depends_on("elfutils@0.188:", when="+mpi")
    depends_on("mpi", when="+mpi", type="build")  # A probe takes only its header.

    @property
    def viewer_folder(self) -> str:
        return str(join_path(self.build_directory, "viewer"))

    @run_before("cmake")
    def fetch_viewer_libraries(self) -> None:
        """Spack has no packages of React or esbuild."""
        mkdirp(self.viewer_folder)
        copy(join_path(self.stage.source_path, "packaging", "package.json"), self.viewer_folder)
        Executable("npm")("install", "--prefix", self.viewer_folder, "--ignore-scripts")

    def cmake_args(self) -> list[str]:
        modules = join_path(self.viewer_folder, "node_modules")
        names = ["ompi-c", "mpich", "mvapich", "mvapich2", "impi"] if "+mpi" in self.spec else []
        return [self.define("BUILD_TESTING", False), self.define("LASTIN_NODE_PATH", modules),
                self.define("LASTIN_MPI_PACKAGES", names)]
