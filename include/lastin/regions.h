/* Optional marks for an MPI program's parts and steps. Link with -llastin-regions; they do nothing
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

/* Time step `n` begins here. Any or all ranks may say so, and the last one counts. A number that is
 * negative, or no higher than an earlier one, is ignored, as is a stray leap after which the
 * numbers go on from where they were. In Fortran it is a default integer. */
__attribute__((visibility("default"))) void lastin_step(long n);

#ifdef __cplusplus
}
#endif

#endif
