#include "record/host_settings.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace lastin {
namespace {

TEST(HostSettings, HaveOnlyVariablesThatTune) {
  for (const char* name : {"OMP_NUM_THREADS", "KMP_AFFINITY", "OMPI_MCA_btl", "UCX_TLS",
                           "OMPI_MCA_coll_tuned_allreduce_algorithm", "I_MPI_PIN_DOMAIN"})
    EXPECT_TRUE(tunes_mpi_or_openmp(name)) << name;
  for (const char* name :
       {"HOME", "AWS_SECRET_ACCESS_KEY", "LASTIN_KEY", "OMPI_COMM_WORLD_RANK", "FI_PSM2_UUID",
        "OMPI_MCA_orte_precondition_transports", "OMPI_MCA_mca_base_env_list", "UCX_IB_PKEY",
        "OMPI_MCA_btl_ofi_auth_key", "I_MPI_HYDRA_UUID", "MPIR_CVAR_CH3_INTERFACE_HOSTNAME"})
    EXPECT_FALSE(tunes_mpi_or_openmp(name)) << name;
}

TEST(HostSettings, ComeBackAsTheyWereOrAreRefused) {
  const HostSettings settings{{HostSetting::Kind::mpi, "", "MPICH 4"},
                              {HostSetting::Kind::library, "libm", "6, build 12ab"}};
  const std::string piece = encode_host_settings(settings);
  EXPECT_EQ(decode_host_settings(piece), settings);
  EXPECT_THROW(decode_host_settings(piece.substr(0, piece.size() - 1)), Malformed);
  EXPECT_THROW(decode_host_settings("\x09" + piece), Malformed);
}

}  // namespace
}  // namespace lastin
