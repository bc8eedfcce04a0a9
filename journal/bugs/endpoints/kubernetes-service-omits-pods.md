# A Service omitted ready pods

**Found by** an independent tester of the controller, without a script.

| Symptom | Cause | Fix |
|---|---|---|
| A dual-stack Service omitted a pod with only its second family, without an event. | Only the first family was read. | The pod's address is that of the first family that it has. |
| One port name of 63 characters unregistered every pod. | With its underscore it is no DNS label, and the whole endpoint was invalid. | Only that SRV name is omitted, with an event. |

An instance has one address, so a dual-stack pod still resolves in one family. A pod that lacks the first `targetPort` stays unregistered, with an event: any other port would be a wrong answer.

Reading also showed that matching a selector took quadratic time, which sorted labels have ended, and that a rolling update could put both controllers on one node, which `matchLabelKeys` prevents.

**Cost.** None.

**Test.** `TestInstancesOfAPod`.
