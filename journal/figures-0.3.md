# Figures of 0.3.0 against 0.2.0

Commits f9c4bf4 (0.2.0) and 0102945 ran alternately, three times each, on one machine of 32 cores. Every run kept up,
had a clean audit, and made no task later than 1 s.

```sh
bin/lockstep bench dispatch --rate 30000 --duration-s 30 --kill-server-at 15
```

| Release | p50, ms | p99, ms | Maximum, ms | CPU time per task, µs: servers | Clients |
|---|---|---|---|---|---|
| 0.2.0 | 16, 26, 86 | 158, 120, 332 | 532, 371, 578 | 230, 192, 195 | 256, 267, 325 |
| 0.3.0 | 22, 24, 28 | 58, 103, 150 | 179, 268, 406 | 203, 207, 204 | 265, 284, 288 |

The runs of each row are in the order of their steal, which was 21% in the last of 0.2.0 and at most 2.3% in the others.
