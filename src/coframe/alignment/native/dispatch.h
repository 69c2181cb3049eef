/* Run-time CPU dispatch for plain integer C: every clone computes identical bits. */
#pragma once

#include <stdint.h>

#if defined(__x86_64__) && defined(__GLIBC__) && !defined(__clang__) && __GNUC__ >= 12
#define CPU_CLONES __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#elif defined(__x86_64__) && defined(__GLIBC__)
#define CPU_CLONES __attribute__((target_clones("avx2", "default")))
#else
#define CPU_CLONES
#endif

/* Taking the GIL back can cost a context switch, which is slower than a short statement. Needs Python.h. */
#define WITHOUT_GIL_IF(is_long, statement) \
    do { \
        PyThreadState *thread_state = (is_long) ? PyEval_SaveThread() : NULL; \
        statement; \
        if (thread_state) PyEval_RestoreThread(thread_state); \
    } while (0)

/* Divide by 2**shift, rounding half up. */
static inline int64_t shift_right(int64_t value, int shift) { return (value + (((int64_t)1 << shift) >> 1)) >> shift; }

static inline int64_t clamp_magnitude(int64_t value, int64_t limit) {
    value = value < -limit ? -limit : value;
    return value > limit ? limit : value;
}
