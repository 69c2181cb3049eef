/* Preloaded into a process tree, it counts the calls that make a change durable or visible, and blocks every thread
 * from the call with the number DURABLE_STEP_LIMIT on. DURABLE_STEP_FILE holds the count. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

static uint32_t *step_count, step_limit;

__attribute__((constructor)) static void map_step_count(void) {
    int descriptor = open(getenv("DURABLE_STEP_FILE"), O_RDWR);
    step_count = mmap(NULL, sizeof *step_count, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    step_limit = atoi(getenv("DURABLE_STEP_LIMIT"));
    close(descriptor);
}

#define COUNT_CALLS(name, parameters, arguments)                                  \
    int name parameters {                                                         \
        if (__atomic_add_fetch(step_count, 1, __ATOMIC_SEQ_CST) >= step_limit)    \
            for (;;) pause();                                                     \
        return ((int(*) parameters)dlsym(RTLD_NEXT, #name))arguments;             \
    }

COUNT_CALLS(fsync, (int descriptor), (descriptor))
COUNT_CALLS(fdatasync, (int descriptor), (descriptor))
