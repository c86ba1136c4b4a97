# On a phone, a tapped value was cut off and the arrows were in two rows

- **Found by** the model that tested the dashboard in a browser.
- **Symptom.** The readout was not whole on the screen after a tap, and a long label wrapped between the two arrows.
- **Cause.** A tap on the curves of the phases scrolled to the readout of the load, and not to their own. I could not repeat it with the load's curve. The arrows were separate items of a row that wraps.
- **Fix.** Each curve scrolls to its own readout, and the arrows and the label are one item.
- **Cost.** None.
- **Test.** `TestBrowserShowsNothingHealthierThanItIs` in `internal/center/api/dashboard`.
