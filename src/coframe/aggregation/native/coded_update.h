/* The codes of a version 3 update. docs/formats/aggregation.md specifies the arithmetic. */
#pragma once

#include <stddef.h>
#include <stdint.h>

enum { GROUP_LENGTH = 1 << 14, MAX_UPDATE_CODE = 127, MAX_UPDATE_STEP = 1 << 23 };

/* Value i is codes[i] * steps[i / GROUP_LENGTH]. Each step is 0 to MAX_UPDATE_STEP. */
typedef struct {
    int8_t *codes;
    int32_t *steps;
} CodedUpdate;

typedef struct {
    int64_t sum, decay, momentum; /* Q24 */
} UpdateFactors;

static inline size_t get_group_count(size_t count) { return (count + GROUP_LENGTH - 1) / GROUP_LENGTH; }

/* Replace the previous round's update by this round's. */
void quantize_update(const int32_t *sums, const int32_t *base, size_t count, UpdateFactors factors, CodedUpdate update);
/* Return the squared norm of the update. weights may be base. */
unsigned __int128 apply_codes(const int32_t *base, CodedUpdate update, int32_t *weights, size_t count, int32_t limit);
