/* The circuit proofs of circuit_proof.py, with one instance in each SIMD lane. circuit_reference.py defines the results. */
#include <string.h>

#include "vector_kernels.h"

enum { MESSAGE_PAD_WORDS = 4, TAPE_LABEL = (1 << 30) + 2, PART_WORDS = 64 };
enum { MASKED, BORROW, MASK, VALUE }; /* The sections of the input wires. */

/* One bit of 64 rows, in each instance. */
typedef struct {
    uint32_t words[2 * LANE_COUNT];
} wire_t;

#define FOR_EACH_WIRE_WORD _Pragma("GCC unroll 4") for (size_t word = 0; word < 2 * LANE_COUNT; word++)

typedef struct {
    size_t tape_length;     /* In lanes. */
    wire_t *padded, *pads;  /* Each has every wire of the circuit. */
    wire_t *values;         /* One for each constraint. */
    lanes_t *total, *halves, *tape, *cells;
    const uint64_t *matrix; /* NULL if add_key_products hashes the constraints. */
} workspace_t;

static size_t count_wires(const circuit_t *circuit) { return 2 + 2 * circuit->cell_count + circuit->gate_count; }

static size_t count_tape_words(const circuit_t *circuit) {
    return (2 * circuit->secret_count + MESSAGE_PAD_WORDS + 15) / 16 * 16;
}

static size_t count_workspace_lanes(const circuit_t *circuit) {
    size_t wire_count = 2 * count_wires(circuit) + circuit->constraint_count;
    return 2 * wire_count + (SHARE_BITS + 2) * count_tape_words(circuit) + circuit->cell_count;
}

size_t get_view_scratch_count(const circuit_t *circuit) {
    return count_workspace_lanes(circuit) + 32 * PARITY_WORDS * sizeof(uint64_t) / sizeof(lanes_t) * circuit->constraint_count;
}

static workspace_t divide_scratch(const share_key_t *key, const circuit_t *circuit, lanes_t *scratch) {
    workspace_t space = {count_tape_words(circuit), (wire_t *)scratch};
    space.pads = space.padded + count_wires(circuit), space.values = space.pads + count_wires(circuit);
    space.total = (lanes_t *)(space.values + circuit->constraint_count), space.halves = space.total + space.tape_length;
    space.tape = space.halves + SHARE_BITS * space.tape_length, space.cells = space.tape + space.tape_length;
    memset(scratch, 0, count_workspace_lanes(circuit) * sizeof(lanes_t));
    if (key->version < 3) space.matrix = circuit->matrix;
    else if (audit_aes_level == AES_PORTABLE) {
        uint64_t *matrix = (uint64_t *)(scratch + count_workspace_lanes(circuit));
        expand_parity_keys(circuit->matrix, circuit->constraint_count, matrix);
        space.matrix = matrix;
    }
    memset(space.padded + 1, 0xFF, sizeof(wire_t));
    return space;
}

static void expand_aes_tapes(const share_key_t *key, const uint32_t *seeds, size_t count, size_t half_count,
                             const workspace_t *space) {
    uint32_t rows[SHARE_BITS + 1][LANE_COUNT * PART_WORDS] ALIGNED;
    for (size_t first = 0; first < space->tape_length; first += PART_WORDS) {
        size_t length = space->tape_length - first < PART_WORDS ? space->tape_length - first : PART_WORDS;
        for (size_t lane = 0; lane < count; lane++)
            xor_aes_tapes(key, seeds + lane * SHARE_COUNT * SEED_WORDS, TAPE_LABEL, first, length, rows[0] + lane * length,
                          LANE_COUNT * PART_WORDS);
        for (size_t index = 0; index <= half_count; index++)
            load_lanes(rows[index], count, length, space->total + index * space->tape_length + first);
    }
}

void compute_pads(const share_key_t *key, const uint32_t *seeds, size_t count, size_t word_count, uint32_t *pads) {
    uint32_t rows[SHARE_BITS + 1][PART_WORDS] ALIGNED;
    for (size_t index = 0; index < count; index++)
        for (size_t first = 0; first < word_count; first += PART_WORDS) {
            size_t length = word_count - first < PART_WORDS ? word_count - first : PART_WORDS;
            xor_aes_tapes(key, seeds + index * SHARE_COUNT * SEED_WORDS, TAPE_LABEL, first, length, rows[0], PART_WORDS);
            memcpy(pads + index * word_count + first, rows[0], 4 * length);
        }
}

/* Set `total` to the XOR of all tapes, and each of half_count `halves` to that over the parties with one bit set. */
ALWAYS_INLINE void expand_tapes(const share_key_t *key, const uint32_t *seeds, size_t count, size_t half_count,
                                const workspace_t *space) {
    if (key->version >= 3) {
        expand_aes_tapes(key, seeds, count, half_count, space);
        return;
    }
    lanes_t parties[SHARE_COUNT * SEED_WORDS] = {0}, message[SEED_WORDS + 1];
    load_lanes(seeds, count, SHARE_COUNT * SEED_WORDS, parties);
    fill_lanes(message + SEED_WORDS, TAPE_LABEL);
    memset(space->total, 0, (half_count + 1) * space->tape_length * sizeof(lanes_t));
    for (size_t party = 0; party < SHARE_COUNT; party++) {
        memcpy(message, parties + party * SEED_WORDS, SEED_WORDS * sizeof(lanes_t));
        hash_lanes(key->context, message, SEED_WORDS + 1, space->tape, space->tape_length);
        for (size_t index = 0; index <= half_count; index++) {
            uint32_t *restrict sum = (uint32_t *)(space->total + index * space->tape_length);
            const uint32_t *restrict tape = (const uint32_t *)space->tape;
            if ((2 * party + 1) >> index & 1)
                for (size_t word = 0; word < space->tape_length * LANE_COUNT; word++) sum[word] ^= tape[word];
        }
    }
}

/* Turn each 64 cells into 32 wires. */
ALWAYS_INLINE void slice_cells(const lanes_t *cells, size_t cell_count, wire_t *wires) {
    static const uint32_t MASKS[5] = {0x55555555, 0x33333333, 0x0F0F0F0F, 0x00FF00FF, 0x0000FFFF};
    for (size_t first = 0; first < cell_count; first += 32) {
        uint32_t planes[32][LANE_COUNT] ALIGNED;
        memcpy(planes, cells + first, sizeof planes);
#pragma GCC unroll 5
        for (int level = 0; level < 5; level++)
            for (int row = 0, distance = 1 << level; row < 32; row = (row + distance + 1) & ~distance) FOR_EACH_LANE {
                uint32_t difference = (planes[row][lane] >> distance ^ planes[row + distance][lane]) & MASKS[level];
                planes[row][lane] ^= difference << distance, planes[row + distance][lane] ^= difference;
            }
        for (int bit = 0; bit < 32; bit++)
            memcpy(wires[first / 64 * 32 + bit].words + first / 32 % 2 * LANE_COUNT, planes[bit], sizeof planes[bit]);
    }
}

/* Set the secret wires to `secrets`, and compute the XOR gates. The caller sets the other inputs. */
ALWAYS_INLINE void propagate_secrets(const circuit_t *circuit, const lanes_t *secrets, wire_t *wires) {
    for (size_t index = 0; index < circuit->secret_input_count; index++, secrets += 2)
        memcpy(wires + 2 + circuit->secret_inputs[index], secrets, sizeof(wire_t));
    wire_t *next = wires + 2 + 2 * circuit->cell_count;
    for (const gate_t *gate = circuit->gates; gate < circuit->gates + circuit->gate_count; gate++) {
        uint32_t *restrict output = next++->words;
        const uint32_t *restrict left = wires[gate->left].words, *restrict right = wires[gate->right].words;
        if (gate->is_and) memcpy(output, secrets, sizeof(wire_t)), secrets += 2;
        else FOR_EACH_WIRE_WORD output[word] = left[word] ^ right[word];
    }
}

/* Set each constraint's value to (left of `first` & right of `second`) ^ (result of `first`), or if is_mixed, to
 * (left of `first` & right of `second`) ^ (left of `second` & right of `first`). */
ALWAYS_INLINE void evaluate_constraints(const circuit_t *circuit, const wire_t *first, const wire_t *second,
                                        const bool is_mixed, wire_t *values) {
    size_t count = circuit->constraint_count;
    for (size_t index = 0; index < count; index++) {
        const int32_t *wires = circuit->constraints + index;
        const uint32_t *restrict left = first[wires[0]].words, *restrict right = second[wires[count]].words;
        const uint32_t *restrict other = first[wires[is_mixed ? count : 2 * count]].words;
        const uint32_t *restrict gate = second[wires[0]].words;
        uint32_t *restrict output = values[index].words;
        FOR_EACH_WIRE_WORD output[word] = (left[word] & right[word]) ^ (is_mixed ? other[word] & gate[word] : other[word]);
    }
}

/* Hash the constraints' values to PARITY_WORDS words, and add the message pads of `tape` unless it is NULL. */
ALWAYS_INLINE void hash_constraints(const circuit_t *circuit, const workspace_t *space, size_t count, const lanes_t *tape,
                                    lanes_t *parities) {
    memset(parities, 0, PARITY_WORDS * sizeof(lanes_t));
    if (tape) memcpy(parities, tape + 2 * circuit->secret_count, PARITY_WORDS * sizeof(lanes_t));
    const lanes_t *values = (const lanes_t *)space->values;
    if (space->matrix) get_vector_kernels()->add_parities((const uint32_t *)space->matrix, values, 2 * circuit->constraint_count, parities);
#if defined(__x86_64__)
    else add_key_products(circuit->matrix, values, circuit->constraint_count, count, parities);
#endif
}

static size_t count_lanes(size_t count, size_t first) { return count - first < LANE_COUNT ? count - first : LANE_COUNT; }

ALWAYS_INLINE void compute_messages_body(const share_key_t *key, const circuit_t *circuit, const view_batch_t *views,
                                         uint32_t *messages, lanes_t *scratch) {
    enum { OUTPUT_WORDS = (SHARE_BITS + 1) * PARITY_WORDS };
    workspace_t space = divide_scratch(key, circuit, scratch);
    size_t cell_count = circuit->cell_count, section = cell_count / 2, secret_words = 2 * circuit->secret_count;
    for (size_t first = 0; first < views->count; first += LANE_COUNT) {
        size_t count = count_lanes(views->count, first);
        lanes_t output[OUTPUT_WORDS] ALIGNED;
        uint32_t *restrict cells = (uint32_t *)space.cells;
        expand_tapes(key, views->seeds + first * SHARE_COUNT * SEED_WORDS, count, SHARE_BITS, &space);
        load_lanes(views->masked_cells + first * cell_count, count, cell_count, space.cells);
        for (size_t cell = 0; cell < cell_count; cell++) {
            uint32_t addend = circuit->addends[cell];
            FOR_EACH_LANE cells[cell * LANE_COUNT + lane] += addend;
        }
        slice_cells(space.cells, cell_count, space.padded + 2 + MASKED * section);
        for (size_t cell = 0; cell < cell_count; cell++) {
            uint32_t bit_count = circuit->bit_counts[cell];
            FOR_EACH_LANE {
                uint32_t upper_bits = cells[cell * LANE_COUNT + lane] >> bit_count;
                cells[cell * LANE_COUNT + lane] = (-upper_bits ^ ~upper_bits) << bit_count;
            }
        }
        slice_cells(space.cells, cell_count, space.padded + 2 + BORROW * section);
        load_lanes(views->padded_wires + first * secret_words, count, secret_words, space.tape);
        propagate_secrets(circuit, space.tape, space.padded);
        evaluate_constraints(circuit, space.padded, space.padded, false, space.values);
        hash_constraints(circuit, &space, count, NULL, output + SHARE_BITS * PARITY_WORDS);
        for (size_t bit = 0; bit < SHARE_BITS; bit++) {
            uint32_t *restrict half = (uint32_t *)(space.halves + bit * space.tape_length), is_hidden[LANE_COUNT] = {0};
            const uint32_t *restrict total = (const uint32_t *)space.total;
            for (size_t lane = 0; lane < count; lane++) is_hidden[lane] = -(views->hidden_shares[first + lane] >> bit & 1);
            for (size_t word = 0; word < space.tape_length * LANE_COUNT; word += LANE_COUNT)
                FOR_EACH_LANE half[word + lane] ^= total[word + lane] & is_hidden[lane];
            propagate_secrets(circuit, (const lanes_t *)half, space.pads);
            evaluate_constraints(circuit, space.padded, space.pads, true, space.values);
            hash_constraints(circuit, &space, count, (const lanes_t *)half, output + bit * PARITY_WORDS);
        }
        store_lanes(output, count, OUTPUT_WORDS, messages + first * OUTPUT_WORDS);
    }
}

DEFINE_KERNEL(compute_messages,
              (const share_key_t *key, const circuit_t *circuit, const view_batch_t *views, uint32_t *messages, lanes_t *scratch),
              (key, circuit, views, messages, scratch))

ALWAYS_INLINE void compute_setups_body(const share_key_t *key, const circuit_t *circuit, const setup_batch_t *setups,
                                       lanes_t *scratch) {
    workspace_t space = divide_scratch(key, circuit, scratch);
    size_t section = circuit->cell_count / 2, mask_words = 2 * setups->mask_count;
    for (size_t first = 0; first < setups->count; first += LANE_COUNT) {
        size_t count = count_lanes(setups->count, first);
        const uint32_t *seeds = setups->seeds + first * SHARE_COUNT * SEED_WORDS;
        lanes_t labels, unused[MAX_MASK_WORDS] ALIGNED, corrections[PARITY_WORDS] ALIGNED, *cells = space.cells;
        for (const int64_t *tensor = setups->tensors; cells < space.cells + circuit->cell_count; cells += tensor[1], tensor += 2) {
            fill_lanes(&labels, tensor[0]);
            sum_shares(key, seeds, (const uint32_t *)&labels, count, tensor[1], cells, unused);
        }
        slice_cells(space.cells, circuit->cell_count, space.pads + 2 + MASK * section);
        expand_tapes(key, seeds, count, 0, &space);
        for (size_t index = 0; index < setups->mask_count; index++) {
            uint32_t *restrict padded = (uint32_t *)(space.tape + 2 * index);
            const uint32_t *restrict mask = space.pads[2 + circuit->secret_inputs[index]].words;
            const uint32_t *restrict pad = (const uint32_t *)(space.total + 2 * index);
            FOR_EACH_WIRE_WORD padded[word] = mask[word] ^ pad[word];
        }
        store_lanes(space.tape, count, mask_words, setups->padded_masks + first * mask_words);
        propagate_secrets(circuit, space.total, space.pads);
        evaluate_constraints(circuit, space.pads, space.pads, false, space.values);
        hash_constraints(circuit, &space, count, space.total, corrections);
        store_lanes(corrections, count, PARITY_WORDS, setups->corrections + first * PARITY_WORDS);
    }
}

DEFINE_KERNEL(compute_setups, (const share_key_t *key, const circuit_t *circuit, const setup_batch_t *setups, lanes_t *scratch),
              (key, circuit, setups, scratch))
