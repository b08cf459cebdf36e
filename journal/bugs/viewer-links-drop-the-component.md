# viewer-links-drop-the-component

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** In a coupled job, the component that is not the default is chosen. In "Compare runs", the links into the earlier run open the default component's steps: 40 of the ocean for 160 of the atmosphere.
A generation that is opened from the atmosphere's step 30 says that it lies "in step 8", which is the ocean's, and leads there.

**Cause,** as read from the code: `placeIn` in `web/src/compare/CompareView.tsx` makes a place without `component`. `viewLink` in `web/src/place.ts` drops it for a communicator, and `When` in `web/src/step/StepView.tsx` then asks for the default steps.

**Fix.** Every link keeps the component. Only the questions to the server leave it out, for a barrier that is not `step`.

**Test.** Two in `tests/e2e/test_components.py`.
