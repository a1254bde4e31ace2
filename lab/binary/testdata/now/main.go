// Now prints the wall clock for each byte that it reads.
package main

import (
	"fmt"
	"os"
	"time"
)

func main() {
	for {
		if _, err := os.Stdin.Read(make([]byte, 1)); err != nil {
			return
		}
		fmt.Println(time.Now().Unix())
	}
}
