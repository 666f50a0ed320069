# Independent check

## Second round, in progress

`heronfield-testkit simulate --seed 846236954` violates P5. After a total power loss, a replica skips the root of
checkpoint 41 during its replay (`CheckpointStage::apply_batch`). That is the newest stable one, which `is_caught_up`
requires it to match. It never becomes ready, another replica is fenced, and no later certificate forms.
