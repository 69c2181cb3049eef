# A site with the pool's own camera adopted a camera adapter

**ID:** a lead of the pilot of 0.5.0. **Found by:** a model that ran a pilot from the manual.

**How it showed.** The adapter was a shift of half a pixel and a lower contrast. The ratio fell to 0.74 of its value, but the model predicted the pixels no better. The site missed a round, and its export's latents changed by 35%.

**Cause.** A new adapter must lower the pixel error too, so that it cannot gain by discarding what is hard. But a shift of half a pixel averages four pixels, which lowers that error for any view.
The fit spent this gain on weakening one color.

**Fix.** A first adapter whose pixel error is no lower than that of the smoothing alone must reach a factor of 0.7, and not 0.75.

`experiments/adapter_acceptance.py`, on synthetic warehouses at revision 2:

| View | Sites | Factor of the ratio | Beats the smoothing's pixel error | Passes, before | Now |
|---|---|---|---|---|---|
| The pool's | 46 | From 0.749 | 0 | 1 | 0 |
| Half the contrast | 6 | 0.58 to 0.76 | 1 | 5 | 4 |
| Twice the contrast | 6 | 0.67 to 0.79 | 0 | 3 | 2 |

Our first guess was a minimum gain in the pixel error. Its factor is about 0.88 in all three views, because that error ignores the contrast. For the same reason, always requiring a gain over the smoothing would end the adapters for a wrong contrast.
The factor 0.7 was chosen on these figures. The recordings of [the earlier measurements](../camera-adapter.md#results) were not available; half the contrast had factors of about 0.3 to 0.4 there.

**Test.** `tests/site/test_camera_adapter.py::test_smoothing_justifies_no_adapter_for_the_public_view`, with another model and warehouse.

**Cost.** One more evaluation for each selection. Two of 12 sites with a wrong contrast no longer get an adapter.
