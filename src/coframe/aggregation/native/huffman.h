/* Prefix coding of bytes. docs/formats/payload.md specifies the streams. */
#pragma once

#include <stddef.h>
#include <stdint.h>

enum { SYMBOL_COUNT = 256, MAX_CODEWORD_LENGTH = 11, STREAM_COUNT = 4 };

/* Both functions below need lengths, one for each symbol, that pass this check. */
int is_complete_code(const uint8_t *lengths);
/* Write one stream and return its size. output has room for MAX_CODEWORD_LENGTH bits a symbol, and 8 more bytes. */
size_t encode_stream(const uint8_t *lengths, const uint8_t *symbols, size_t count, uint8_t *output);
/* Decode count symbols from each of STREAM_COUNT consecutive streams. Return whether each needed exactly its size. */
int decode_streams(const uint8_t *lengths, const uint8_t *input, const uint32_t *sizes, size_t count, uint8_t *symbols);
/* Write the frequency of each symbol to counts. count is a multiple of STREAM_COUNT. */
void count_symbols(const uint8_t *symbols, size_t count, int64_t *counts);
