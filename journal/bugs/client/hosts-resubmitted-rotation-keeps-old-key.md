# A client kept its retired key after Submit completed a rotation

Found by an independent tester of hosts. `RotateHostKey` ended with an unknown outcome, and the program submitted its `Request` again. That
returned the receipt, and every later request was rejected, because only a successful `RotateHostKey` switched the key.

The client now keeps the new key of each such call, and `Submit` adopts it when it returns a receipt for that rotation by the current key.
Switching in the shared `submit` was not chosen: its caller decides by the current key whether to repeat a request after an admin recovery.

Test: `TestSubmitCompletesARotationOfTheHostKey`.
