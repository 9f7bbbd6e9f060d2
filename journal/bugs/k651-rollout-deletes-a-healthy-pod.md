# K651: a Kubernetes rollout could delete a healthy pod while another was down

**Found by** a model, as a reviewer, from the source of the StatefulSet controller. Neither the bug nor the fix was run on Kubernetes.

**Symptom.** Two of three servers are down at once, so every shard stops.

**Cause.** With `podManagementPolicy: Parallel`, a rolling update waits only for pods of a higher ordinal. It deletes pods, so the disruption budget does not apply, and it ignores `minReadySeconds`.

**Fix.** `updateStrategy: OnDelete`. The manual replaces the pods by evictions, which the budget does limit. `OrderedReady` lost, because no server is ready alone.

**Cost.** A new image needs that loop; `kubectl apply` alone restarts nothing.

**Test.** `KubernetesManifestTest` checks the two settings, and failed without the fix.
