/* Optional names for the parts of an MPI program. Link with -llastin-regions; the calls do nothing
 * unless the run is profiled. Regions nest, and belong to the calling thread.
 *
 * Fortran needs no module:  call lastin_region_begin('advect')  ...  call lastin_region_end() */
#ifndef LASTIN_REGIONS_H
#define LASTIN_REGIONS_H

#ifdef __cplusplus
extern "C" {
#endif

/* The name is copied, up to 255 bytes. */
__attribute__((visibility("default"))) void lastin_region_begin(const char* name);
__attribute__((visibility("default"))) void lastin_region_end(void);

#ifdef __cplusplus
}
#endif

#endif
