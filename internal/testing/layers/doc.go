// Package layers tests the direction of the imports between the directories of this module.
package layers
