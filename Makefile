# A thin front to the presets in CMakePresets.json. Each target installs the packages it lacks.
JOBS ?= $(shell nproc)
export CMAKE_BUILD_PARALLEL_LEVEL = $(JOBS)
export CTEST_PARALLEL_LEVEL = $(JOBS)

.PHONY: all demo package test test-asan test-tsan lint format bench clean
.NOTPARALLEL:

all:
	@scripts/install-packages.sh build
	cmake --workflow --preset product

demo: all
	@scripts/demo.sh build

package: all
	@scripts/install-packages.sh package
	cpack --preset product

test:
	@scripts/install-packages.sh build package test
	cmake --workflow --preset release

test-asan test-tsan: test-%:
	@scripts/install-packages.sh build package test
	rm -f build-$*/sanitizer-report.*
	cmake --workflow --preset $*
	@# A report from a helper process, such as a collector, need not have failed any test.
	@! cat build-$*/sanitizer-report.* 2>/dev/null | grep ""

lint:
	@scripts/install-packages.sh build package test lint
	cmake --preset release
	cmake --build --preset release
	scripts/lint.sh

format:
	@scripts/install-packages.sh lint
	scripts/lint.sh --format

bench:
	@scripts/install-packages.sh build package test bench
	cmake --preset release
	cmake --build --preset release
	/usr/bin/python3 -m bench

clean:
	rm -rf build build-asan build-tsan
