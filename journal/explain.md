# Ranking the causes of a regression

`pool explain` must name the sites that harmed a revision. The administrator will revoke whoever it names, so a false
accusation costs as much as a miss.

## Options

`python benchmarks/administration/explain_ranking.py SITE_COUNT` trains sites of uneven size (50 to 1,000 episodes) on the `small` preset with the
validation gates open. After 6 clean rounds, 3 sites negate a fraction of their actions for 6 rounds. Three seeds give 18
rounds for each fraction. The table counts the rounds in which the top three were exactly the harmful sites, of 20 / of 10.
The runs with 20 sites used an earlier gate and another assignment of sizes to sites.

| Ranking | 10% negated | 25% | 50% | 100% | Needs |
|---|---|---|---|---|---|
| Alignment residual | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | The report |
| Norm | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 3 | The report |
| 1-step increase at the gate | 1 / 7 | 17 / 17 | 18 / 18 | 18 / 18 | The report |
| 5-step increase at the gate | 0 / 6 | 15 / 17 | 16 / 17 | 18 / 18 | The report |
| Mean of both (chosen) | 0 / 7 | 16 / 17 | 18 / 18 | 18 / 18 | The report |
| Leave-one-out: the revision recomputed without the delta | 0 / 7 | 9 / 18 | 18 / 18 | 18 / 18 | Every delta, twice |

We expected leave-one-out to be the reference that the cheap rankings approximate. It is exact about one revision on one
sample, but it is no better as a detector, and with 20 sites it was worse at 25%. Our guess, not tested: a delta that is a
twentieth of the update does no more harm than honest deltas differ, while the gate applies about a quarter of it.
Leave-one-out stays as `--recompute`, because it answers another question: what did this delta do to this revision?

The residual and the norm are useless here. Correct training on wrong actions moves the encoder about as far as honest training.

The 1-step increase alone is as good as the mean, within the noise of 18 rounds. We kept the mean, because harm can also
show only in the rollout.

Two corrections turn the increase into an effect. An honest delta alone also raises the error, since it fits one site, so we
subtract the round's median. And a delta that the gates have already damped did little harm, so we multiply by its share of
the weight.

## When to name a site

Some site always ranks first, so a site is listed as a cause only if it is an outlier. The first rule was 5 median absolute
deviations (MADs) above the median. With 20 sites it named 53 of 54 fully poisoned deltas and 1 of 360 honest ones. Then a
test with 3 harmful sites among 10 failed: a minority that large widens the MAD and hides itself.

The present rule drops the deltas more than 3 MADs above the median, and measures from the mean of the rest in their standard
deviations (trimmed SDs). It names no site if fewer than four deltas remain.

| Threshold | Honest deltas named in clean rounds: 10 sites, of 180 | 20 sites, of 360 | Harmful named, 10 sites, of 54: at 25% | At 50% | At 100% |
|---|---|---|---|---|---|
| 3 MADs | 14 | 15 | 33 | 48 | 53 |
| 5 MADs | 5 | 1 | 14 | 30 | 41 |
| 8 MADs | 3 | 0 | 3 | 14 | 26 |
| 3 trimmed SDs | 10 | 2 | 24 | 48 | 52 |
| 4 trimmed SDs | 6 | 0 | 17 | 47 | 51 |
| 5 trimmed SDs (chosen) | 2 | 0 | 10 | 43 | 50 |

With 10 sites, no rule named an honest site in a round that had harmful ones.

Under the default gates a poisoned delta gets a weight near zero, and so almost no effect: sorted by effect alone, two
poisoned sites of 20 came 7th and 8th. Outliers are therefore listed first, with their weight.

## Limits

- Sites that negate 10% of their actions are not found reliably within one round.
- The median assumes that most sites are honest.
- In a small pool an honest site is sometimes named. Its page on the dashboard shows whether that recurs.

## A flaky test

The end-to-end test required all 3 harmful sites of 10 to be named, with random round secrets. It failed once in a full run, with
increases of 0.0483 and 0.0479 against a threshold of 0.0490, and the same scenario in one process missed a site in 5 of 40 runs. A
second clean round (3 of 40) and other poisons (reversed time, shuffled targets, actions times -4) gave no wider margin.
Comparing the named sites with the product's own threshold removed the failures, but passed with no site named.

The margin depends on the honest deltas, which differ because each fits one warehouse. With 20 warehouses a site, the lowest harmful
increase exceeded the threshold by 0.038 on average, with a standard deviation of 0.008 and at least 0.012 in 60 seeds. With one
warehouse it was 0.012 on average in 6 seeds, and once negative. The test uses that data, and again requires all three sites to be named.

## Small pools, and causes that were wrong

The sections above describe 0.1.0. Its rule named no site in 4 of 6 regressions with 1 poisoner of 4, 2 of 5 or 4 of 10: it needs four
deltas after the trim, and with 40% harmful the MAD is theirs.

The rule is now: a delta stands out if it exceeds the low median by more than `max(0.03, 8 d)`, where `d` is the median distance
of the better half from that median. In a regression the margin is 0.4 of that. The better half is honest whenever the majority is. The
absolute floor is possible because the feature ratio has a fixed scale, and needed because two or three deltas give no spread.

`benchmarks/administration/explain_ranking.py` now trains 560 sites once from each of three revisions, and combines random subsets. The rounds of one
seed therefore share deltas, and are not independent. Seeds 1 and 2 together, with a floor of 0.02 outside regressions:

| Margin in a regression | Clean rounds that blame a site, of 960 | Harmful site first, of 802 | Honest site named too |
|---|---|---|---|
| `max(0.008, 3.2 d)`, the first guess | 17 | 800 | 25 |
| `max(0.012, 3.2 d)` (chosen) | 1 | 800 | 3 |
| `max(0.02, 3.2 d)` | 0 | 788 | 0 |
| `max(0.012, 8 d)` | 1 | 768 | 0 |

The first guess blamed 0.4% of the clean rounds on seed 1, and 3.1% on seed 2. We chose on both, and then ran seed 3 once, for the
figures in the last section. Only negated actions were scored; other kinds of harm are found only as far as they raise the error at the gate.

Three wrong causes came from the structure and not from a threshold:

- Every skipped round counted as a regression, so a round below its quorum blamed sites although nothing was combined.
- A revert was a cause, and changes were taken since the parent. Both now refer to the base revision.
- A new deadline was offered as the cause of a regression. Schedule changes are now listed only beside a drop in participation.

The page and the command disagreed because each gathered its own inputs. They now share `replay/round_facts.py`.

## The final run

`python -m benchmarks.administration.explain_ranking --seed 3` scores the `site` cause with the gates open, 4 to 400 sites, and up to 40% of them negating
half or more of their actions. A harmful site came first in 403 of 406 regressions, and 14 of those also named an honest one. 4 of 480
rounds without a harmful site named any site, all with 10 sites or fewer.
