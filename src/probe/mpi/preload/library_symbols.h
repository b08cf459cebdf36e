// What a probe uses of the MPI library, besides the functions that it wraps. The build includes
// this before each of a probe's sources, and a symbol that is missing here fails the link.
//
// They are weak so that the probe loads beside a library of any name, also one that the program
// opened privately. slots.h says who binds them.
#pragma once

#pragma weak PMPI_Allreduce
#pragma weak PMPI_Cancel
#pragma weak PMPI_Comm_create_keyval
#pragma weak PMPI_Comm_dup
#pragma weak PMPI_Comm_free
#pragma weak PMPI_Comm_free_keyval
#pragma weak PMPI_Comm_get_attr
#pragma weak PMPI_Comm_get_errhandler
#pragma weak PMPI_Comm_get_parent
#pragma weak PMPI_Comm_group
#pragma weak PMPI_Comm_rank
#pragma weak PMPI_Comm_remote_group
#pragma weak PMPI_Comm_set_attr
#pragma weak PMPI_Comm_set_errhandler
#pragma weak PMPI_Comm_size
#pragma weak PMPI_Comm_test_inter
#pragma weak PMPI_Errhandler_free
#pragma weak PMPI_Error_class
#pragma weak PMPI_Get_count
#pragma weak PMPI_Get_library_version
#pragma weak PMPI_Group_free
#pragma weak PMPI_Group_rank
#pragma weak PMPI_Group_size
#pragma weak PMPI_Group_translate_ranks
#pragma weak PMPI_Iallreduce
#pragma weak PMPI_Info_create
#pragma weak PMPI_Info_free
#pragma weak PMPI_Info_set
#pragma weak PMPI_Iprobe
#pragma weak PMPI_Irecv
#pragma weak PMPI_Isend
#pragma weak PMPI_Lookup_name
#pragma weak PMPI_Publish_name
#pragma weak PMPI_Query_thread
#pragma weak PMPI_Request_free
#pragma weak PMPI_Test
#pragma weak PMPI_Type_get_extent_x
#pragma weak PMPI_Type_get_true_extent_x
#pragma weak PMPI_Type_size_x
#pragma weak ompi_mpi_byte
#pragma weak ompi_mpi_comm_null
#pragma weak ompi_mpi_comm_self
#pragma weak ompi_mpi_comm_world
#pragma weak ompi_mpi_errors_return
#pragma weak ompi_mpi_group_null
#pragma weak ompi_mpi_int
#pragma weak ompi_mpi_op_max
#pragma weak ompi_mpi_op_min
#pragma weak ompi_mpi_op_sum
#pragma weak ompi_request_null
