# A restored calibration loses its gradients with another

This is open.

**Found by** an independent review of a fix to `restore`. The code before that fix does the same.

**How it showed.** A backup had a finished calibration. Before it was restored, a longer one ran on the cluster, from the same start and in the same series. Removing that one deleted the four gradients of the restored one too. Its own result stayed.

**Cause.** For a series that both claims have, the cluster's moment of entry is kept. So `release_gradients_of` finds no heir for the gradients.

**Fix.** None has been tried, so there is no cost and no wrong guess. The gradients can be computed again.

**Test.** It has none yet.
