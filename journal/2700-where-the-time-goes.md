# Where the main job's time goes

## The question

Every figure from real machines was of 0.3.0 under `auto`. What does the main job do at its full size, on 64 machines, with today's defaults? One machine of 32 cores cannot say: it has neither the memory nor the links.
