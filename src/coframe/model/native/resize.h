#pragma once

#include <stdint.h>

/* Both arrays are contiguous [frame, row, column, 3], and no side is 0. Returns 0 if an allocation fails. */
int resize_frames(const uint8_t *frames, int64_t frame_count, int64_t height, int64_t width, uint8_t *resized,
                  int64_t resized_height, int64_t resized_width);
