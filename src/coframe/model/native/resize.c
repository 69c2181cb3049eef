/* Resizes RGB frames by the rounded mean of each box of pixels. NumPy needs a third of an AV1 decoder's time for it. */
#include "resize.h"

#include <stdlib.h>
#include <string.h>

/* A box that would be empty, because the frame is smaller than the target, has the nearest pixel. */
static void locate_box(int64_t index, int64_t box_count, int64_t size, int64_t *start, int64_t *stop) {
    *start = index * size / box_count;
    *stop = (index + 1) * size / box_count;
    if (*stop == *start) ++*stop;
}

static void add_row(uint32_t *restrict column_sums, const uint8_t *restrict row, int64_t row_size) {
    for (int64_t index = 0; index < row_size; index++) column_sums[index] += row[index];
}

int resize_frames(const uint8_t *frames, int64_t frame_count, int64_t height, int64_t width, uint8_t *resized,
                  int64_t resized_height, int64_t resized_width) {
    const int64_t row_size = 3 * width;
    uint32_t *column_sums = malloc(row_size * sizeof *column_sums); /* Exact up to a height of 2**24. */
    if (!column_sums) return 0;
    for (int64_t band = 0; band < frame_count * resized_height; band++) {
        const uint8_t *frame = frames + band / resized_height * height * row_size;
        int64_t top, bottom, left, right;
        locate_box(band % resized_height, resized_height, height, &top, &bottom);
        memset(column_sums, 0, row_size * sizeof *column_sums);
        for (int64_t row = top; row < bottom; row++) add_row(column_sums, frame + row * row_size, row_size);
        for (int64_t box = 0; box < resized_width; box++) {
            locate_box(box, resized_width, width, &left, &right);
            const uint64_t area = (bottom - top) * (right - left);
            uint64_t sums[3] = {0};
            for (int64_t column = left; column < right; column++)
                for (int channel = 0; channel < 3; channel++) sums[channel] += column_sums[3 * column + channel];
            for (int channel = 0; channel < 3; channel++) *resized++ = (sums[channel] + area / 2) / area;
        }
    }
    free(column_sums);
    return 1;
}
