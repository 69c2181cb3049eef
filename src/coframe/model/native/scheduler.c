/* Runs a program on several threads, which start once for all of its instructions and steps.
 *
 * A phase is a range of one instruction's items, and begins when the previous phase is complete. Threads claim a few
 * items at a time, so one that starts late or loses its core delays the others only while it holds a claim. */
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdlib.h>

#include "instruction.h"

#define MAXIMUM_THREAD_COUNT 64
#define THREAD_STACK_SIZE (1 << 20) /* APPLY_LAYER needs 200 kB, and the default of musl is 128 kB. */
/* Starting a thread takes about as long as a quarter of this many multiply-accumulates. */
#define MINIMUM_THREAD_COST 32000000
#define MINIMUM_CLAIM_COST 2000000 /* About 10 microseconds, against which two atomic operations are negligible. */
#define YIELD_LIMIT 1024           /* On an idle core, this many yields take about as long as the longest claim. */

/* Claims are numbered through the phases of a step, and then through the steps. */
struct phase {
    const struct instruction *instruction;
    ptrdiff_t first_item, end_item, claim_length, first_claim;
};

struct schedule {
    execute_function *execute;
    struct phase *phases;
    ptrdiff_t phase_count, first_step, claims_per_step, claim_count;
    pthread_mutex_t mutex;
    pthread_cond_t phase_completed;
    _Atomic ptrdiff_t next_claim ALIGNED, completed_count ALIGNED, sleeping_count ALIGNED;
};

static ptrdiff_t count_claims(const struct phase *phase) {
    return divide_up(phase->end_item - phase->first_item, phase->claim_length);
}

static void add_phase(struct schedule *schedule, const struct instruction *instruction, ptrdiff_t first_item,
                      ptrdiff_t end_item) {
    if (first_item == end_item) return;
    ptrdiff_t claim_length = divide_up(end_item - first_item, instruction->cost / MINIMUM_CLAIM_COST + 1);
    struct phase *phase = &schedule->phases[schedule->phase_count++];
    *phase = (struct phase){instruction, first_item, end_item, claim_length, schedule->claims_per_step};
    schedule->claims_per_step += count_claims(phase);
}

static void wait_for_claims(struct schedule *schedule, ptrdiff_t claim_count) {
    for (int index = 0; index < YIELD_LIMIT; index++, sched_yield())
        if (schedule->completed_count >= claim_count) return;
    pthread_mutex_lock(&schedule->mutex);
    /* The atomics are sequentially consistent: either complete_claim sees this increment, or the loop sees its own. */
    schedule->sleeping_count++;
    while (schedule->completed_count < claim_count) pthread_cond_wait(&schedule->phase_completed, &schedule->mutex);
    schedule->sleeping_count--;
    pthread_mutex_unlock(&schedule->mutex);
}

static void complete_claim(struct schedule *schedule, ptrdiff_t phase_end) {
    if (++schedule->completed_count != phase_end || !schedule->sleeping_count) return;
    pthread_mutex_lock(&schedule->mutex);
    pthread_cond_broadcast(&schedule->phase_completed);
    pthread_mutex_unlock(&schedule->mutex);
}

static void *run_claims(void *argument) {
    struct schedule *schedule = argument;
    for (ptrdiff_t claim; (claim = schedule->next_claim) < schedule->claim_count;) {
        ptrdiff_t step = claim / schedule->claims_per_step;
        const struct phase *phase = &schedule->phases[schedule->phase_count - 1];
        while (phase->first_claim > claim % schedule->claims_per_step) phase--;
        ptrdiff_t phase_start = step * schedule->claims_per_step + phase->first_claim;
        wait_for_claims(schedule, phase_start);
        if (!atomic_compare_exchange_strong(&schedule->next_claim, &claim, claim + 1)) continue;
        ptrdiff_t item = phase->first_item + (claim - phase_start) * phase->claim_length;
        schedule->execute(phase->instruction, schedule->first_step + step, item,
                          get_minimum(item + phase->claim_length, phase->end_item));
        complete_claim(schedule, phase_start + count_claims(phase));
    }
    return NULL;
}

static void run_threads(struct schedule *schedule, ptrdiff_t thread_count) {
    pthread_t threads[MAXIMUM_THREAD_COUNT];
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, THREAD_STACK_SIZE);
    int started_count = 0;
    while (started_count + 1 < get_minimum(thread_count, MAXIMUM_THREAD_COUNT) &&
           !pthread_create(&threads[started_count], &attributes, run_claims, schedule))
        started_count++;
    pthread_attr_destroy(&attributes);
    run_claims(schedule);
    while (started_count) pthread_join(threads[--started_count], NULL);
}

int run_instructions(execute_function *execute, const struct instruction *instructions, ptrdiff_t instruction_count,
                     ptrdiff_t first_step, ptrdiff_t end_step, ptrdiff_t thread_count) {
    struct schedule schedule = {execute, malloc((2 * instruction_count + 1) * sizeof(struct phase)),
                                .first_step = first_step, .mutex = PTHREAD_MUTEX_INITIALIZER,
                                .phase_completed = PTHREAD_COND_INITIALIZER};
    if (!schedule.phases) return 0;
    int64_t largest_cost = 0;
    for (const struct instruction *item = instructions; item < instructions + instruction_count; item++) {
        add_phase(&schedule, item, 0, item->setup_count);
        add_phase(&schedule, item, item->setup_count, item->item_count);
        if (item->cost > largest_cost) largest_cost = item->cost;
    }
    schedule.claim_count = schedule.claims_per_step * (end_step - first_step);
    run_threads(&schedule, get_minimum(thread_count, largest_cost / MINIMUM_THREAD_COST));
    free(schedule.phases);
    return 1;
}
