# The rate fell under overload on 30 servers

**Found by** the scaling benchmark: 158,000 tasks a second fell to 50,000, with the loop of the busy keys saturated. **Open**, and not reproduced on one machine.

Reading the code showed no stall. It showed a likely cause: every waiting attempt is repeated by timers, with a vote every 200 ms and a proposal and a grant every 250 ms.
So a saturated coordinator's work grows with its backlog, and transactions that acknowledge a task bypass the admission window.
`TransactionBacklogTest.waitingTransactionsCostTheirCoordinatorNoFurtherMessages` shows that growth, as an expected failure. It does not show the fall of the rate.

A backoff per attempt is the next thing to try. A coordinator now runs only transactions of which it owns a key, which takes work off that loop; the effect on 30 servers is not measured.
