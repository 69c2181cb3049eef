/* Prints the number and a hash of the addresses and basic blocks that the portable AES touches, for several seeds.
 * aes.c must be compiled with -fsanitize=kernel-address and -fsanitize-coverage=trace-pc, which call the hooks below. */
#include <inttypes.h>
#include <stdio.h>

#include "kernels.h"

int audit_aes_level = AES_PORTABLE;
static uint64_t access_count, trace_hash;

static void record_address(const void *address) { trace_hash = (trace_hash ^ (uintptr_t)address) * 0x100000001B3; }

#define DEFINE_HOOKS(size)                                                                               \
    void __asan_load##size##_noabort(void *address) { access_count++, record_address(address); }         \
    void __asan_store##size##_noabort(void *address) { access_count++, record_address(address); }
DEFINE_HOOKS(1) DEFINE_HOOKS(2) DEFINE_HOOKS(4) DEFINE_HOOKS(8) DEFINE_HOOKS(16) DEFINE_HOOKS(N)

void __sanitizer_cov_trace_pc(void) { record_address(__builtin_return_address(0)); }

int main(void) {
    static uint32_t context[KEY_WORDS] = {1, 2, 3, 4}, seeds[SHARE_COUNT * SEED_WORDS], sums[SHARE_BITS + 1][8];
    share_key_t key = create_share_key(context, 3);
    for (uint32_t trial = 0; trial < 8; trial++) {
        for (uint32_t index = 0; index < SHARE_COUNT * SEED_WORDS; index++) seeds[index] = trial * (index + 1) * 0x9E3779B9;
        access_count = trace_hash = 0;
        sum_aes_shares(&key, seeds, 5, 8, sums[0], sums[1]);
        xor_aes_tapes(&key, seeds, 5, 0, 8, sums[0], 8);
        printf("%" PRIu64 " %" PRIx64 "\n", access_count, trace_hash);
    }
}
