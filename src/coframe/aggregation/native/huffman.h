/* Prefix coding of bytes. docs/formats/payload.md specifies a section and its streams. */
#pragma once

#include <stddef.h>
#include <stdint.h>

enum { SYMBOL_COUNT = 256, MAX_CODEWORD_LENGTH = 11, STREAM_COUNT = 4 };

typedef struct {
    uint8_t lengths[SYMBOL_COUNT];
    uint32_t stream_sizes[STREAM_COUNT];
} SectionHeader;

static inline size_t get_section_capacity(size_t count) { return sizeof(SectionHeader) + count * MAX_CODEWORD_LENGTH / 8 + STREAM_COUNT + 8; }

/* In both functions, count is a multiple of STREAM_COUNT. */
/* Write the section for at least one symbol to get_section_capacity(count) bytes, and return its size. */
size_t encode_section(const uint8_t *symbols, size_t count, uint8_t *output);
/* Return whether the size bytes of input are exactly one section of count symbols. */
int decode_section(const uint8_t *input, size_t size, size_t count, uint8_t *symbols);
