package origin

import "github.com/larkfeed/freshet/internal/model/partition"

// modelOf returns the model whose copies have the rows of a recorded table.
func (o *origin) modelOf(string) partition.Model { return partition.BaseModel }
